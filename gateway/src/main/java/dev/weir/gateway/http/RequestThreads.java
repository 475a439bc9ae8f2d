package dev.weir.gateway.http;

import dev.weir.gateway.limit.FairRequestExecutor;
import dev.weir.gateway.row.UnanswerableException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Where questions are answered. One that needs old rows or much memory releases its worker, and
 * queues for the archive's one thread.
 */
record RequestThreads(FairRequestExecutor workers, FairRequestExecutor archive) {

  /** It is told whether it runs on the archive's thread. */
  interface Question<T> {
    T answer(boolean alone);
  }

  /**
   * On the archive's thread, reads old rows and answers in the same turn, before another caller's
   * read can evict them from the cache.
   */
  static <T> T readAndAnswer(Question<T> question) {
    return UnanswerableException.afterReads(() -> question.answer(true));
  }

  <T> CompletableFuture<T> ask(Object caller, Question<T> question) {
    return inTurn(workers, caller, () -> question.answer(false))
        .exceptionallyCompose(
            failure ->
                failure instanceof UnanswerableException notYet && notYet.needsRead()
                    ? inTurn(archive, caller, () -> readAndAnswer(question))
                    : CompletableFuture.failedFuture(failure));
  }

  private static <T> CompletableFuture<T> inTurn(
      FairRequestExecutor threads, Object caller, Supplier<T> work) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    threads.submit(
        caller,
        () -> {
          try {
            answer.complete(work.get());
          } catch (RuntimeException failure) {
            answer.completeExceptionally(failure);
          }
        },
        () -> answer.completeExceptionally(ApiError.tooMany("Too many totals are waiting.")));
    return answer;
  }
}
