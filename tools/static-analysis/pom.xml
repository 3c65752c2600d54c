<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.weir</groupId>
    <artifactId>weir-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>weir-static-analysis</artifactId>
  <packaging>pom</packaging>
  <description>Runs the static-analysis profile as a nested build, in parallel with the tests.</description>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.4</version>
        <executions>
          <execution>
            <phase>verify</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${maven.home}/bin/mvn</executable>
              <workingDirectory>${project.parent.basedir}</workingDirectory>
              <arguments>
                <argument>--batch-mode</argument>
                <argument>--no-transfer-progress</argument>
                <!-- Not quiet, which would hide the warnings that fail the build. -->
                <argument>-Dorg.slf4j.simpleLogger.defaultLogLevel=warn</argument>
                <argument>-Dmaven.repo.local=${settings.localRepository}</argument>
                <!-- Excludes this module. -->
                <argument>-Dquick</argument>
                <argument>-Pstatic-analysis</argument>
                <argument>test-compile</argument>
              </arguments>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
