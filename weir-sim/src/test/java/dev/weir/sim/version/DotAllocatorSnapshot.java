package dev.weir.sim.version;

import dev.weir.sim.SimulatedHost;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A memory snapshot of a node's dot sessions, actors and counters, and of its issued tokens. */
public final class DotAllocatorSnapshot {
  private static final Set<String> CAPTURED_CLASS_NAMES =
      Set.of(
          "DotAllocator", "DotGenerator", "DotTokenService", "DotQuorumSelector", "TokenSession");

  private record FieldValue(Object owner, Field field, @Nullable Object value) {}

  private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<FieldValue> fieldValues = new ArrayList<>();
  private final List<Runnable> collectionRestorers = new ArrayList<>();

  public DotAllocatorSnapshot(SimulatedHost host) throws ReflectiveOperationException {
    captureObject(readField(readField(host.getNode().getCoordinator(), "dispatcher"), "dots"));
    captureObject(readField(host.getNode().getCoordinator(), "dotTokens"));
  }

  public void restoreMemory() throws ReflectiveOperationException {
    for (FieldValue saved : fieldValues) {
      saved.field().set(saved.owner(), saved.value());
    }
    collectionRestorers.forEach(Runnable::run);
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private void captureObject(@Nullable Object object) throws ReflectiveOperationException {
    if (object == null || !visitedObjects.add(object)) {
      return;
    }
    if (object instanceof Map<?, ?> map) {
      captureMap(map);
    } else if (object instanceof Collection<?> collection) {
      captureCollection(collection);
    } else if (CAPTURED_CLASS_NAMES.contains(object.getClass().getNestHost().getSimpleName())) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          if (!Modifier.isFinal(field.getModifiers())) {
            fieldValues.add(new FieldValue(object, field, field.get(object)));
          }
          captureObject(field.get(object));
        }
      }
    }
  }

  private <K, V> void captureMap(Map<K, V> map) throws ReflectiveOperationException {
    Map<K, V> copy = new LinkedHashMap<>(map);
    collectionRestorers.add(
        () -> {
          map.clear();
          map.putAll(copy);
        });
    for (V value : copy.values()) {
      captureObject(value);
    }
  }

  private <E> void captureCollection(Collection<E> collection) throws ReflectiveOperationException {
    List<E> copy = new ArrayList<>(collection);
    collectionRestorers.add(
        () -> {
          collection.clear();
          collection.addAll(copy);
        });
    for (E element : copy) {
      captureObject(element);
    }
  }
}
