package dev.weir.query.expression;

import static dev.weir.query.expression.Re2Program.NO_CHARACTER;

import dev.weir.query.expression.BacktrackingSearch.GaveUp;
import dev.weir.query.expression.Re2Program.Instruction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Says whether one long text has a match, for a pattern whose deterministic automaton is too large.
 *
 * <p>The attempts that are under way are one bit for each instruction. Each byte of those bits is
 * looked up in a table of where its attempts lead (Navarro and Raffinot, "Compact DFA
 * representation for fast regular expression search"). So its memory depends on the pattern alone.
 * It throws {@link GaveUp} if even that is too much.
 */
final class BitParallelSearch {
  private static final int MOST_BYTES = 16 << 20;
  private static final int BYTES_PER_OBJECT = 16;
  private static final int SETS_OF_ASSERTIONS = 64;

  private final Re2Program program;
  private final int words;
  private final int chunks;
  private final long[] matches;

  /** The instructions that take a character, by its class. */
  private final long[][] takers;

  /** By the assertions that hold, then by chunk and value. The last entry is a new attempt's. */
  private final long[][][] onward = new long[SETS_OF_ASSERTIONS][][];

  private long bytes;

  BitParallelSearch(Re2Program program) {
    this.program = program;
    words = (program.size() + Long.SIZE - 1) / Long.SIZE;
    chunks = (program.size() + Byte.SIZE - 1) / Byte.SIZE;
    takers = new long[program.classes()][];
    matches = select(step -> step.op() == Re2Program.Op.MATCH);
  }

  boolean isFoundIn(String text) {
    long[] taken = new long[words];
    long[] ready = new long[words];
    int before = NO_CHARACTER;
    for (int at = 0, read = 1; ; read++) {
      int sign = at < text.length() ? text.codePointAt(at) : NO_CHARACTER;
      advance(taken, Re2Program.holdingBetween(before, sign), ready);
      for (int word = 0; word < words; word++) {
        if ((ready[word] & matches[word]) != 0) {
          return true;
        }
      }
      if (sign == NO_CHARACTER) {
        return false;
      }
      long[] taking = takersOf(sign);
      for (int word = 0; word < words; word++) {
        taken[word] = ready[word] & taking[word];
      }
      before = sign;
      at += Character.charCount(sign);
      if (read % MatchProgress.CHARACTERS_BETWEEN_NOTES == 0) {
        MatchProgress.note();
      }
    }
  }

  /** Finds all that a new attempt reaches, and those that have just taken a character. */
  private void advance(long[] taken, int holding, long[] ready) {
    long[][] table = tableFor(holding);
    System.arraycopy(table[table.length - 1], 0, ready, 0, words);
    for (int chunk = 0; chunk < chunks; chunk++) {
      int value = (int) (taken[chunk / Long.BYTES] >>> (chunk % Long.BYTES * Byte.SIZE)) & 0xFF;
      int entry = chunk << Byte.SIZE | value;
      if (table[entry] == null) {
        table[entry] = reachedFrom(successors(chunk, value), holding);
      }
      long[] reached = table[entry];
      for (int word = 0; word < words; word++) {
        ready[word] |= reached[word];
      }
    }
  }

  private long[][] tableFor(int holding) {
    if (onward[holding] == null) {
      int entries = (chunks << Byte.SIZE) + 1;
      spend((long) Integer.BYTES * entries);
      onward[holding] = new long[entries][];
      onward[holding][entries - 1] = reachedFrom(List.of(program.start()), holding);
    }
    return onward[holding];
  }

  private List<Integer> successors(int chunk, int value) {
    return IntStream.range(0, Byte.SIZE)
        .filter(bit -> (value >> bit & 1) != 0)
        .mapToObj(bit -> program.at(chunk * Byte.SIZE + bit).next())
        .toList();
  }

  private long[] reachedFrom(List<Integer> addresses, int holding) {
    BitSet reached = new BitSet();
    Deque<Integer> paths = new ArrayDeque<>(addresses);
    while (!paths.isEmpty()) {
      int address = paths.pop();
      if (reached.get(address)) {
        continue;
      }
      reached.set(address);
      Instruction step = program.at(address);
      switch (step.op()) {
        case EITHER, EITHER_OR_MATCH -> paths.addAll(List.of(step.next(), step.argument()));
        case ASSERT -> {
          if ((step.argument() & ~holding) == 0) {
            paths.push(step.next());
          }
        }
        case MARK, NOTHING -> paths.push(step.next());
        case FAIL, MATCH, CHARACTER -> {}
      }
    }
    return wordsOf(reached);
  }

  private long[] takersOf(int sign) {
    int kind = program.classOf(sign);
    if (takers[kind] == null) {
      takers[kind] = select(step -> step.takes(sign));
    }
    return takers[kind];
  }

  private long[] select(Predicate<Instruction> condition) {
    BitSet selected = new BitSet();
    IntStream.range(0, program.size())
        .filter(address -> condition.test(program.at(address)))
        .forEach(selected::set);
    return wordsOf(selected);
  }

  private long[] wordsOf(BitSet set) {
    spend(BYTES_PER_OBJECT + (long) Long.BYTES * words);
    return Arrays.copyOf(set.toLongArray(), words);
  }

  private void spend(long more) {
    bytes += more;
    if (bytes > MOST_BYTES) {
      throw new GaveUp();
    }
  }
}
