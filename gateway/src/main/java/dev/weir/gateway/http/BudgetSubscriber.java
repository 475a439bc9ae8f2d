package dev.weir.gateway.http;

import dev.weir.core.job.Budget;
import dev.weir.gateway.budget.Allotment;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.HoldReason;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.limit.FairShareResponseSender;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.UnanswerableException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A stream of a budget's rows: first all, and then those that differ from what it last sent. It
 * makes a <i>round</i> of its rows whenever a window, a recount, the table or staleness may have
 * changed them, a step at a time, on the threads that answer requests.
 *
 * <p>It sends a comment each second, but never while it waits for a step. So two seconds of silence
 * mean that the gateway is frozen or behind, and that the client's rows may be out of date.
 */
final class BudgetSubscriber extends SseSubscriber {

  private static final int BYTES_PER_ROW = 80;

  /** All that the rows depend on. */
  private record State(long toMs, long revision, long edition, List<HoldReason> common) {}

  private final BudgetsApi api;
  private final RequestThreads threads;
  private final Budget budget;
  private final GroupFilter filter;
  private final long bytes;

  private State begun;
  private boolean isAsking;

  // A step has these to itself while it runs. The view is null between rounds.
  private final Map<GroupKeyValues, Standing> sent = new HashMap<>();
  private BudgetView view;
  private Deque<List<Allotment>> steps;
  private final Deque<Standing> unsent = new ArrayDeque<>();
  private int groups;
  private boolean owesEvent;

  BudgetSubscriber(
      BudgetsApi api,
      BudgetView first,
      GroupFilter filter,
      RequestThreads threads,
      FairShareResponseSender channel,
      SseThread streamThread,
      BooleanSupplier isSigned) {
    super(api.access(), channel, streamThread, isSigned);
    this.api = api;
    this.threads = threads;
    this.filter = filter;
    budget = first.budget();
    bytes = (long) BYTES_PER_ROW * (first.table().select(filter).size() + filter.values().count());
  }

  @Override
  long selectionBytes() {
    return bytes;
  }

  @Override
  void sendMore() {
    if (isAsking || pingIfDue()) {
      return;
    }
    try {
      if (view == null && !beginRound()) {
        return;
      }
    } catch (ApiError | UnanswerableException refusal) {
      end(ApiError.explain(refusal));
      return;
    }
    isAsking = true;
    var unused =
        threads
            .ask(api.access().caller(), this::step)
            .whenCompleteAsync(this::stepped, streamThread);
  }

  private boolean beginRound() {
    if (!api.source().budgets().all().contains(budget)) {
      throw ApiError.jobChanged();
    }
    BudgetView now = api.view(budget.name());
    List<HoldReason> common = api.commonReasons(now, api.stalenessOf(now));
    State state = new State(now.toMs(), now.revision(), now.table().edition(), common);
    if (state.equals(begun)) {
      return false;
    }
    owesEvent = begun == null || begun.toMs != state.toMs;
    begun = state;
    view = now;
    steps = null;
    return true;
  }

  /** The next rows' event, if it needs one. If it throws, it may be called again. */
  private Optional<ChunkedBody> step(boolean alone) {
    if (steps == null) {
      List<Allotment> rows = view.table().select(filter);
      Map<GroupKeyValues, Standing> gone = new HashMap<>(sent);
      rows.forEach(row -> gone.remove(row.group()));
      gone.values().forEach(row -> unsent.add(row.removed()));
      gone.keySet().forEach(sent::remove);
      groups = rows.size();
      steps = new ArrayDeque<>(view.inSteps(rows));
    }
    boolean hasRoom = unsent.size() < BudgetView.ROWS_PER_STEP && !steps.isEmpty();
    List<Standing> some = hasRoom ? view.standingsOf(steps.element(), alone) : List.of();
    BudgetsApi.Answer all = api.answer(view, groups, some, Optional.empty());
    if (hasRoom) {
      steps.remove();
    }
    all.rows().stream().filter(row -> !row.equals(sent.put(row.group(), row))).forEach(unsent::add);
    List<Standing> changed =
        Stream.generate(unsent::remove)
            .limit(Math.min(unsent.size(), BudgetView.ROWS_PER_STEP))
            .toList();
    boolean isLast = steps.isEmpty() && unsent.isEmpty();
    owesEvent |= !changed.isEmpty();
    var answer = new BudgetsApi.Answer(view, all.staleness(), groups, changed, Optional.empty());
    view = isLast ? null : view;
    return changed.isEmpty() && !(isLast && owesEvent)
        ? Optional.empty()
        : Optional.of(
            BudgetFormat.json(
                    text("event: budgets\ndata: "),
                    answer,
                    out -> out.writeBooleanField("more", !isLast))
                .then(out -> out.writeRaw("\n\n")));
  }

  private void stepped(Optional<ChunkedBody> event, Throwable failure) {
    isAsking = false;
    if (failure != null) {
      end(ApiError.explain(failure));
    } else if (event.isPresent() && isFree()) {
      send(event.get());
    } else {
      advance();
    }
  }
}
