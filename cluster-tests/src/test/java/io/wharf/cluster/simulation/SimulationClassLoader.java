package io.wharf.cluster.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/**
 * Loads a second copy of the production classes, in which time, randomness, threads and sockets are
 * simulated, and whose methods are preemption points. The production source therefore needs no hooks.
 */
final class SimulationClassLoader extends ClassLoader implements Predicate<StackWalker.StackFrame> {
    /** It includes Caffeine, because a full cache draws from {@code ThreadLocalRandom} to decide some admissions. */
    private static final String SIMULATED_CLASSES =
            "io\\.wharf\\.((catalog|commit|table|maintenance|cluster)\\..*|common\\.rpc\\.RpcHandler)"
                    + "|com\\.github\\.benmanes\\.caffeine\\..*";

    private static final String PREEMPTIBLE_CLASSES = "io/wharf/(commit(?!/proto)|maintenance)/.*";
    private static final Set<String> OBJECT_METHODS = Set.of("equals", "hashCode", "toString");
    private static final String JDK_REPLACEMENT = Type.getInternalName(SimulatedJdk.class);

    private static final Map<String, String> REPLACED_CLASSES = Map.of(
            "io/wharf/common/rpc/RpcTransport",
            Type.getInternalName(SimulatedNetwork.Transport.class),
            "io/wharf/common/rpc/RpcServer",
            Type.getInternalName(SimulatedNetwork.Server.class),
            "io/wharf/common/rpc/RpcClient",
            Type.getInternalName(SimulatedNetwork.Client.class),
            "io/wharf/common/rpc/RpcConnection",
            Type.getInternalName(SimulatedNetwork.Connection.class),
            "io/wharf/common/WriteBack",
            Type.getInternalName(SimulatedWriteBack.class));

    private static final Set<String> REPLACED_SIGNATURES = Arrays.stream(SimulatedJdk.class.getDeclaredMethods())
            .filter(method -> Modifier.isPublic(method.getModifiers()))
            .map(method -> method.getName() + Type.getMethodDescriptor(method))
            .collect(Collectors.toSet());

    /** The methods that enter a monitor or take a lock, as internal class name, a period, and method name. */
    private final Set<String> monitorMethods = ConcurrentHashMap.newKeySet();

    SimulationClassLoader() {
        super(SimulationClassLoader.class.getClassLoader());
    }

    /** Returns whether {@code frame} may hold a monitor. The JVM, not the scheduler, would wake a thread that waits for it. */
    @Override
    public boolean test(StackWalker.StackFrame frame) {
        String className = frame.getClassName();
        return (className.startsWith(ConcurrentHashMap.class.getName())
                        && frame.getMethodName().startsWith("compute"))
                || frame.getMethodName().equals("<clinit>")
                || monitorMethods.contains(className.replace('.', '/') + "." + frame.getMethodName());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.matches(SIMULATED_CLASSES)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loadedClass = findLoadedClass(name);
        if (loadedClass != null) {
            return loadedClass;
        }
        String className = name.replace('.', '/');
        try (InputStream input = getParent().getResourceAsStream(className + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            ClassWriter writer = new ClassWriter(0);
            ClassVisitor remapper = new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, REPLACED_CLASSES));
            new ClassReader(input)
                    .accept(className.equals(JDK_REPLACEMENT) ? remapper : new ClassRewriter(className, remapper), 0);
            byte[] bytes = writer.toByteArray();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private final class ClassRewriter extends ClassVisitor {
        private final String className;

        ClassRewriter(String className, ClassVisitor next) {
            super(Opcodes.ASM9, next);
            this.className = className;
        }

        @Override
        public MethodVisitor visitMethod(
                int access, String name, String descriptor, String signature, String[] exceptions) {
            String qualifiedName = className + "." + name;
            if (Modifier.isSynchronized(access)) {
                monitorMethods.add(qualifiedName);
            }
            // Class initializers call static methods and constructors, and only in the first run of a JVM.
            boolean preemptible = className.matches(PREEMPTIBLE_CLASSES)
                    && !Modifier.isStatic(access)
                    && !name.equals("<init>")
                    && !OBJECT_METHODS.contains(name);
            return new MethodRewriter(
                    qualifiedName, preemptible, super.visitMethod(access, name, descriptor, signature, exceptions));
        }
    }

    private final class MethodRewriter extends MethodVisitor {
        private final String qualifiedName;
        private final boolean preemptible;

        MethodRewriter(String qualifiedName, boolean preemptible, MethodVisitor next) {
            super(Opcodes.ASM9, next);
            this.qualifiedName = qualifiedName;
            this.preemptible = preemptible;
        }

        @Override
        public void visitCode() {
            super.visitCode();
            if (preemptible) {
                super.visitMethodInsn(Opcodes.INVOKESTATIC, JDK_REPLACEMENT, "offerPreemption", "()V", false);
            }
        }

        @Override
        public void visitInsn(int opcode) {
            if (opcode == Opcodes.MONITORENTER) {
                monitorMethods.add(qualifiedName);
            }
            super.visitInsn(opcode);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            // A thread that waits for this lock may hold a monitor.
            if (owner.equals(Type.getInternalName(ReentrantLock.class)) && name.equals("lock")) {
                monitorMethods.add(qualifiedName);
            }
            String staticDescriptor =
                    opcode == Opcodes.INVOKESTATIC ? descriptor : "(L" + owner + ";" + descriptor.substring(1);
            if (REPLACED_SIGNATURES.contains(name + staticDescriptor)) {
                super.visitMethodInsn(Opcodes.INVOKESTATIC, JDK_REPLACEMENT, name, staticDescriptor, false);
            } else {
                super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
            }
        }
    }
}
