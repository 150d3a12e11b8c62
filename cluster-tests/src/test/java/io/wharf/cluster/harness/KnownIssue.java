package io.wharf.cluster.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that asserts the correct behavior, and is expected to fail because of one of the README's known issues. It is
 * reported as skipped if it fails with {@link #failurePattern}, or passes, as a race can. Any other failure is reported.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(KnownIssue.Interceptor.class)
public @interface KnownIssue {
    /** A regular expression that occurs in the expected failure's class name or message. */
    String failurePattern();

    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            String failurePattern =
                    method.getExecutable().getAnnotation(KnownIssue.class).failurePattern();
            String outcome = "did not show in this run";
            try {
                invocation.proceed();
            } catch (AssertionError | Exception failure) {
                if (!Pattern.compile(failurePattern, Pattern.DOTALL)
                        .matcher(failure.toString())
                        .find()) {
                    throw failure;
                }
                outcome = "failed as expected with " + failurePattern;
            }
            String message =
                    "Known issue %s %s".formatted(method.getExecutable().getName(), outcome);
            System.out.println(message);
            throw new TestAbortedException(message);
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(invocation, method, context);
        }
    }
}
