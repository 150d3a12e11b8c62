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
 * Marks a test that asserts the correct behavior, and is expected to fail because of an entry of docs/known-issues.md. It is
 * reported as skipped if it fails with {@link #failurePattern}. Any other failure is reported, and so is a pass.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(KnownIssue.Interceptor.class)
public @interface KnownIssue {
    /** A regular expression that occurs in the expected failure's class name or message. */
    String failurePattern();

    /** Whether the failure depends on timing. A pass is then reported as skipped, and bin/test lists it at its end. */
    boolean isIntermittent() default false;

    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            KnownIssue issue = method.getExecutable().getAnnotation(KnownIssue.class);
            String name = method.getExecutable().getName();
            try {
                invocation.proceed();
            } catch (AssertionError | Exception failure) {
                if (!Pattern.compile(issue.failurePattern(), Pattern.DOTALL)
                        .matcher(failure.toString())
                        .find()) {
                    throw failure;
                }
                throw new TestAbortedException(
                        "Known issue %s failed as expected with %s".formatted(name, issue.failurePattern()));
            }
            if (issue.isIntermittent()) {
                throw new TestAbortedException("Known issue %s did not show in this run".formatted(name));
            }
            throw new AssertionError(
                    "%s passes: remove its @KnownIssue and its entry in docs/known-issues.md".formatted(name));
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(invocation, method, context);
        }
    }
}
