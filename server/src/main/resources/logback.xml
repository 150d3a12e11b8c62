<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%date{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level [%thread] %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <logger name="io.wharf" level="${wharf.logLevel:-INFO}"/>
  <!-- Micrometer would warn that the samples of the warm-up are discarded. -->
  <logger name="io.micrometer.core.instrument" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
