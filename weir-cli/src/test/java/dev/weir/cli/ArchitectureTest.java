package dev.weir.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.File;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks the direction of module and package dependencies, and that the simulator can run all of
 * the core.
 */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.weir");

  private static final Pattern NONDETERMINISTIC_MEMBER =
      Pattern.compile(
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*"
              + "|java\\.time\\.\\w+\\.(now|system\\w*)\\(\\)"
              + "|java\\.lang\\.Math\\.random\\(\\)"
              + "|java\\.util\\.UUID\\.randomUUID\\(\\)"
              + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)");

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "core, core protocol",
    "storage, storage core protocol",
    "server, server storage core protocol",
    "client, client protocol",
    "indexer, indexer server client core protocol",
    "bench, bench client protocol"
  })
  void moduleUsesOnlyAllowedModules(String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of(allowedModules.split(" "))
            .map(name -> "dev.weir." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("dev.weir." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.weir..").and(resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }

  /** Each name is a package of the core, without its subpackages. */
  @ParameterizedTest
  @CsvSource({
    "migration, clock codec runtime version",
    "migration.cluster, clock codec context net replication.pull replication.scheduler ring runtime store store.tree version",
    "version, codec net runtime",
    "request.restore, codec migration store version",
    "clock, codec net runtime store version",
    "replication.catchup, clock codec context net replication.pull replication.scheduler ring runtime store version"
  })
  void corePackageUsesOnlyAllowedPackages(String name, String allowedNames) {
    String[] allowedPackages =
        Stream.of((name + " " + allowedNames).split(" "))
            .map(allowedName -> "dev.weir.core." + allowedName)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("dev.weir.core." + name)
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.weir.core..").and(resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoDependencyCycle() {
    slices().matching("dev.weir.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** A slice includes its subpackages here, so a subpackage cannot hide a cycle. */
  @Test
  void topLevelPackagesHaveNoDependencyCycle() {
    slices().matching("dev.weir.(*).(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void coreUsesNoIoThreadClockOrUnseededRandomness() {
    createDeterminismRule("dev.weir.core..").check(CLASSES);
  }

  @Test
  void determinismRuleReportsViolations() {
    JavaClasses violator = new ClassFileImporter().importClasses(Violator.class);
    assertThat(createDeterminismRule("dev.weir..").evaluate(violator).getFailureReport().toString())
        .contains("nanoTime", "Instant.now", "Thread.currentThread", "Path.of", "Math.random");
  }

  private static ArchRule createDeterminismRule(String packagePattern) {
    return noClasses()
        .that()
        .resideInAPackage(packagePattern)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.net..",
                    "java.nio.file..",
                    "java.nio.channels..",
                    "io.netty.channel..",
                    "io.netty.bootstrap..")
                .or(assignableTo(Thread.class))
                .or(assignableTo(Executors.class))
                .or(assignableTo(ThreadLocalRandom.class))
                .or(assignableTo(File.class))
                .or(assignableTo(RandomAccessFile.class)))
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it reads a clock or unseeded randomness",
                access ->
                    NONDETERMINISTIC_MEMBER.matcher(access.getTarget().getFullName()).matches()));
  }

  static final class Violator {
    Object[] readEnvironment() {
      return new Object[] {
        System.nanoTime(), Instant.now(), Thread.currentThread(), Path.of("data"), Math.random()
      };
    }
  }
}
