package dev.weir.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.weir.core.job.Field;
import dev.weir.gateway.budget.BudgetPeriod;
import dev.weir.gateway.budget.HoldReason;
import dev.weir.gateway.budget.Spending;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.limit.ChunkedBody;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.DoubleStream;

/** A budget's rows as JSON or CSV. */
final class BudgetFormat {

  private BudgetFormat() {}

  /** Adds an answer to a body, with some further members before its rows. */
  static ChunkedBody json(ChunkedBody body, BudgetsApi.Answer answer, ChunkedBody.Piece more) {
    List<Field> fields = answer.view().fields();
    return body.then(
            out -> {
              out.writeStartObject();
              out.writeStringField("budget", answer.view().budget().name());
              out.writeNumberField("to", answer.view().toMs());
              JsonFormat.staleness(out, answer.staleness());
              out.writeNumberField("groups", answer.groups());
              JsonFormat.next(out, answer.next());
              more.write(out);
              out.writeArrayFieldStart("rows");
            })
        .then(answer.rows().size(), (out, index) -> write(out, fields, answer.rows().get(index)))
        .then(JsonFormat::endList);
  }

  private static void write(JsonGenerator out, List<Field> fields, Standing row)
      throws IOException {
    Spending spending = row.spending();
    out.writeStartObject();
    JsonFormat.group(out, fields, row.group());
    number(out, "limit", row.limit());
    out.writeNumberField("period_start", spending.period().startMs());
    number(out, "period_end", endMsOf(spending.period()));
    out.writeBooleanField("clipped", spending.clipped());
    out.writeObjectFieldStart("spent");
    number(out, "estimate", spending.spent().estimate());
    number(out, "low", spending.spent().low());
    number(out, "high", spending.spent().high());
    out.writeEndObject();
    number(out, "pace", spending.pace());
    number(out, "left", row.left());
    out.writeBooleanField("safe", row.isSafe());
    JsonFormat.strings(out, "reasons", codesOf(row));
    number(out, "rate_per_second", row.ratePerS());
    number(out, "projected", row.projected());
    number(out, "runs_out_at", row.runsOutAtMs());
    out.writeEndObject();
  }

  private static void number(JsonGenerator out, String name, double value) throws IOException {
    out.writeFieldName(name);
    out.writeNumber(JsonFormat.digits(value));
  }

  private static double endMsOf(BudgetPeriod period) {
    return period.ends() ? (double) period.endMs() : Double.NaN;
  }

  private static List<String> codesOf(Standing row) {
    return row.reasons().stream().map(HoldReason::code).toList();
  }

  static ChunkedBody csv(BudgetsApi.Answer answer, CsvFormat.Money money) {
    List<Field> fields = answer.view().fields();
    boolean isMoney = money.measures().contains(answer.view().budget().measure());
    String unit = isMoney ? "_" + money.unit() : "";
    StringJoiner header = CsvFormat.newLine();
    fields.forEach(field -> header.add(CsvFormat.heading(field.name())));
    header.add("period_start,period_end,to");
    header.add(
        "limit%s,spent%s,spent%s_low,spent%s_high,left%s,rate%s_per_second,projected%s"
            .replace("%s", unit));
    header.add("runs_out_at,safe,reasons,clipped");
    return new ChunkedBody(CsvFormat.CONTENT_TYPE)
        .then(out -> out.writeRaw(header.toString()))
        .then(
            answer.rows().size(),
            (out, index) -> {
              Standing row = answer.rows().get(index);
              BudgetPeriod period = row.spending().period();
              var spent = row.spending().spent();
              StringJoiner line = CsvFormat.newLine();
              for (int at = 0; at < fields.size(); at++) {
                line.add(CsvFormat.cell(fields.get(at), row.group().value(at)));
              }
              DoubleStream.of(
                      (double) period.startMs(), endMsOf(period), (double) answer.view().toMs())
                  .forEach(ms -> line.add(time(ms)));
              DoubleStream.of(
                      row.limit(),
                      spent.estimate(),
                      spent.low(),
                      spent.high(),
                      row.left(),
                      row.ratePerS(),
                      row.projected())
                  .forEach(amount -> line.add(CsvFormat.number(amount, isMoney ? 6 : 0)));
              line.add(time(row.runsOutAtMs())).add(Boolean.toString(row.isSafe()));
              line.add(String.join(" ", codesOf(row)));
              out.writeRaw(line.add(Boolean.toString(row.spending().clipped())).toString());
            });
  }

  private static String time(double ms) {
    return Double.isNaN(ms) ? "" : Instant.ofEpochMilli((long) ms).toString();
  }
}
