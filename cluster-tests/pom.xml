<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.wharf</groupId>
    <artifactId>wharf</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>wharf-cluster-tests</artifactId>
  <description>Tests that run real node processes.</description>

  <properties>
    <!-- The simulation schedules virtual threads itself, and abandons those of crashed nodes to the garbage collector. -->
    <wharf.extraTestArguments>--add-opens=java.base/java.lang=ALL-UNNAMED -Djdk.trackAllThreads=false -Dwharf.version=${project.version}</wharf.extraTestArguments>
    <wharf.clusterForkCount>1</wharf.clusterForkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-pgwire</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.wharf</groupId>
      <artifactId>wharf-store</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.flywaydb</groupId>
      <artifactId>flyway-database-postgresql</artifactId>
      <version>13.13.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-commons</artifactId>
      <version>9.10.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>${wharf.clusterForkCount}</forkCount>
          <!-- The compatibility and differential tests take longest, so they come first. -->
          <runOrder>alphabetical</runOrder>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
