package dev.weir.query.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Field;
import dev.weir.core.job.FieldFormula;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Misreading;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.enumerable.RexToLixTranslator;
import org.apache.calcite.linq4j.function.Function1;
import org.apache.calcite.linq4j.tree.BlockBuilder;
import org.apache.calcite.linq4j.tree.Expression;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.linq4j.tree.ParameterExpression;
import org.apache.calcite.linq4j.tree.Primitive;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexProgramBuilder;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.Util;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.commons.compiler.InternalCompilerException;
import org.codehaus.janino.ClassBodyEvaluator;

/** An expression as Java code, which Calcite writes and Janino compiles. Any thread may run it. */
final class CompiledExpression implements FieldFormula {

  /** What a shorter form lacks can make an event invalid, but changes no value. */
  private enum Form {
    FULL(true, true),
    UNGUARDED(false, true),
    NARROW(true, false),
    NARROW_UNGUARDED(false, false);

    /** Whether an operand of AND or OR that decides it keeps later ones from failing. */
    final boolean hasGuards;

    /** Whether what Calcite types as 32 bits is computed in 64. */
    final boolean isWide;

    Form(boolean hasGuards, boolean isWide) {
      this.hasGuards = hasGuards;
      this.isWide = isWide;
    }
  }

  private static final int FOUR_BRANCHES = 8;

  /** Functions that have a value for any text, though they may be slow. */
  private static final Set<String> SAFE_ON_TEXT =
      Set.of(
          """
          TRY_CAST SAFE_CAST INTEGER NUMBER CASE CHAR_LENGTH SPLIT_INDEX REGEXP REGEXP_EXTRACT"""
              .split(" ", -1));

  /** The same for all spellings of an expression over the same fields. */
  private final String digest;

  private final ExpressionMeaning meaning;
  private final List<Integer> inputs;
  private final int scale;
  private final boolean mayFail;
  private final Set<Misreading> misreadings = EnumSet.noneOf(Misreading.class);
  private final Function1<Object, Object> code;

  CompiledExpression(
      CalciteExpressionParser translator, String sql, RexNode node, List<Field> fields, int scale)
      throws CompileException, ReflectiveOperationException, SqlParseException {
    RexNode computed = translator.asComputed(sql, node);
    digest = digestOf(node) + (computed.equals(node) ? "" : " as " + digestOf(computed));
    meaning = ExpressionMeaning.of(sql, fields);
    inputs = List.copyOf(RelOptUtil.InputFinder.bits(node).toList());
    this.scale = scale;
    mayFail = FlinkCallRewriter.mayFail(computed, SAFE_ON_TEXT);
    // COALESCE has such a test too, but then computes what it has tested.
    if (sql.matches("(?is).*(IS|NOT)\\s*NULL.*") && FlinkCallRewriter.testsFailure(computed)) {
      misreadings.add(Misreading.TESTED_FAILURE);
    }
    if (maySplitCharacter(node)) {
      misreadings.add(Misreading.SPLIT_CHARACTER);
    }
    if (mayExtractUntakenGroup(node)) {
      misreadings.add(Misreading.UNTAKEN_GROUP);
    }
    if (AllowedFunctions.faultsInTimeFormats(node).findAny().isPresent()) {
      misreadings.add(Misreading.FAULTY_PATTERN);
    }
    code = compile(translator, computed, fields);
  }

  @Override
  public Set<Misreading> misreadings() {
    return Set.copyOf(misreadings);
  }

  private static boolean maySplitCharacter(RexNode node) {
    return node instanceof RexCall call
        && ((call.getOperator().getName().equals("REGEXP_REPLACE")
                && RexUtil.removeCast(call.getOperands().get(1)) instanceof RexLiteral regex
                && RexUtil.removeCast(call.getOperands().get(2)) instanceof RexLiteral replacement
                && !regex.isNull()
                && !replacement.isNull()
                && new BoundedRegex(RexLiteral.stringValue(regex))
                    .onceSplitCharacters(RexLiteral.stringValue(replacement)))
            || call.getOperands().stream().anyMatch(CompiledExpression::maySplitCharacter));
  }

  private static boolean mayExtractUntakenGroup(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return false;
    }
    List<RexNode> operands = call.getOperands().stream().map(RexUtil::removeCast).toList();
    if (call.getOperator().getName().equals("REGEXP_EXTRACT")
        && operands.size() == 3
        && operands.get(1) instanceof RexLiteral pattern
        && !pattern.isNull()) {
      var regex = new BoundedRegex(RexLiteral.stringValue(pattern));
      if (regex.dropsGroup(
          operands.get(2) instanceof RexLiteral group && group.getValue() instanceof Number number
              ? number.intValue()
              : regex.groupCount())) {
        return true;
      }
    }
    return operands.stream().anyMatch(CompiledExpression::mayExtractUntakenGroup);
  }

  /** Calcite prints the type of a CAST, but not that of a TRY_CAST. */
  static String digestOf(RexNode node) {
    return node + ":" + node.getType().getFullTypeString() + typesTried(node).toList();
  }

  private static Stream<String> typesTried(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return Stream.empty();
    }
    Stream<String> inner = call.getOperands().stream().flatMap(CompiledExpression::typesTried);
    return call.isA(SqlKind.SAFE_CAST)
        ? Stream.concat(Stream.of(call.getType().toString()), inner)
        : inner;
  }

  /**
   * A stored version must still run if it fits Java's limit on a method only in parts, or in a
   * shorter form.
   */
  private static Function1<Object, Object> compile(
      CalciteExpressionParser translator, RexNode node, List<Field> fields)
      throws CompileException, ReflectiveOperationException {
    for (var forms = List.of(Form.values()).iterator(); ; ) {
      try {
        return load(source(translator, List.of(node), fields, forms.next()));
      } catch (InternalCompilerException tooLarge) {
        if (!translator.traits.contains(JobTrait.UNCHECKED)) {
          throw tooLarge;
        }
        if (!forms.hasNext()) {
          return byOperands(translator, node, fields).orElseThrow(() -> tooLarge);
        }
        if (node.isA(SqlKind.CASE) && ((RexCall) node).getOperands().size() > FOUR_BRANCHES) {
          return inHalves(translator, (RexCall) node, fields);
        }
      }
    }
  }

  /**
   * Compiles each operand of a call by itself. Their suppliers follow the fields in the row that
   * the call is given, so one that is not needed is not computed, and cannot fail.
   */
  private static Optional<Function1<Object, Object>> byOperands(
      CalciteExpressionParser translator, RexNode node, List<Field> fields)
      throws CompileException, ReflectiveOperationException {
    if (!(node instanceof RexCall call)) {
      return Optional.empty();
    }
    int width = translator.rowType.getFieldCount();
    var rowType = translator.types.builder().addAll(translator.rowType.getFieldList());
    List<RexNode> operands = new ArrayList<>(call.getOperands());
    List<Function1<Object, Object>> parts = new ArrayList<>();
    for (int i = 0; i < operands.size(); i++) {
      if (operands.get(i) instanceof RexCall operand) {
        operands.set(i, translator.builder.makeInputRef(operand.getType(), width + parts.size()));
        rowType.add("$operand" + i, operand.getType());
        var part = compile(translator, operand, fields);
        boolean mayBeWidened = operand.getType().getSqlTypeName() == SqlTypeName.INTEGER;
        parts.add(mayBeWidened ? row -> narrowed(part.apply(row)) : part);
      }
    }
    var whole =
        load(
            source(
                translator,
                rowType.build(),
                List.of(call.clone(call.getType(), operands)),
                fields,
                Form.FULL));
    return Optional.of(
        row -> {
          Object[] longer = Arrays.copyOf((Object[]) row, width + parts.size());
          for (int i = 0; i < parts.size(); i++) {
            var part = parts.get(i);
            longer[width + i] = (Supplier<Object>) () -> part.apply(row);
          }
          return whole.apply(longer);
        });
  }

  private static Object narrowed(Object value) {
    return value instanceof Long wide ? (Object) Math.toIntExact(wide) : value;
  }

  /** A CASE's operands are pairs of a condition and a value, and then the value of ELSE. */
  private static Function1<Object, Object> inHalves(
      CalciteExpressionParser translator, RexCall whole, List<Field> fields)
      throws CompileException, ReflectiveOperationException {
    List<RexNode> operands = whole.getOperands();
    int half = operands.size() / 4 * 2;
    List<RexNode> tests = new ArrayList<>();
    for (int i = 0; i < half; i += 2) {
      tests.addAll(List.of(operands.get(i), translator.builder.makeLiteral(true)));
    }
    tests.add(translator.builder.makeLiteral(false));
    List<RexNode> early = new ArrayList<>(operands.subList(0, half));
    early.add(Util.last(operands));
    List<RexNode> late = operands.subList(half, operands.size());

    var isEarly = compile(translator, whole.clone(Util.last(tests).getType(), tests), fields);
    var ifEarly = compile(translator, whole.clone(whole.getType(), early), fields);
    var ifLate = compile(translator, whole.clone(whole.getType(), late), fields);
    return row -> ((Boolean) isEarly.apply(row) ? ifEarly : ifLate).apply(row);
  }

  /** Throws if a part that reads no field fails, since that would make every event invalid. */
  static void checkConstants(CalciteExpressionParser translator, RexNode node)
      throws CompileException, ReflectiveOperationException {
    checkEach(translator, constantCalls(node).distinct().toList());
    for (RexNode divisor : constantDivisors(node).distinct().toList()) {
      var code = load(source(translator, List.of(divisor), List.of(), Form.FULL));
      if (code.apply(new Object[0]) instanceof Number value && value.doubleValue() == 0) {
        throw new ExpressionException(
            "a constant in it is a divisor of 0. Integers divide without a remainder.");
      }
    }
  }

  private static Stream<RexNode> constantDivisors(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return Stream.empty();
    }
    boolean divides = call.isA(SqlKind.MOD) || call.getOperator().getName().startsWith("/");
    return Stream.concat(
        call.getOperands().stream().flatMap(CompiledExpression::constantDivisors),
        call.getOperands().stream()
            .skip(1)
            .filter(each -> divides && RelOptUtil.InputFinder.bits(each).isEmpty()));
  }

  private static void checkEach(CalciteExpressionParser translator, List<RexNode> constants)
      throws CompileException, ReflectiveOperationException {
    if (constants.isEmpty()) {
      return;
    }
    Function1<Object, Object> all = load(source(translator, constants, List.of(), Form.FULL));
    try {
      all.apply(new Object[0]);
    } catch (RuntimeException e) {
      throw new ExpressionException(
          ("a constant in it cannot be computed (%s). Write a time as '2027-01-01 00:00:00', and a"
                  + " date as '2027-01-01'.")
              .formatted(e.getMessage()));
    }
  }

  private static Stream<RexNode> constantCalls(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return Stream.empty();
    }
    return RelOptUtil.InputFinder.bits(call).isEmpty()
        ? Stream.of(call)
        : call.getOperands().stream().flatMap(CompiledExpression::constantCalls);
  }

  /** The code gives the value of a single node, and otherwise an array of them. */
  private static String source(
      CalciteExpressionParser translator, List<RexNode> nodes, List<Field> fields, Form form) {
    return source(translator, translator.rowType, nodes, fields, form);
  }

  private static String source(
      CalciteExpressionParser translator,
      RelDataType rowType,
      List<RexNode> nodes,
      List<Field> fields,
      Form form) {
    RexProgramBuilder program = new RexProgramBuilder(rowType, translator.builder);
    var rewriter = new FlinkCallRewriter(translator.builder, translator.traits, form.hasGuards);
    var widener = new IntegerWidener(translator.builder);
    for (RexNode node : nodes) {
      RexNode checked = form.isWide ? widener.widen(node) : widener.check(node);
      program.addProject(checked.accept(rewriter), null);
    }
    ParameterExpression row = Expressions.parameter(Object.class, "row");
    BlockBuilder body = new BlockBuilder();
    List<Expression> values =
        RexToLixTranslator.translateProjects(
                program.getProgram(false),
                translator.types,
                CalciteExpressionParser.DIALECT,
                body,
                null,
                null,
                Expressions.constant(null, DataContext.class),
                (block, index, storage) ->
                    index < translator.rowType.getFieldCount()
                        ? input(row, index, fields.get(index))
                        : Expressions.convert_(
                            Expressions.call(
                                Expressions.convert_(held(row, index), Supplier.class), "get"),
                            Primitive.box(
                                translator.types.getJavaClass(
                                    rowType.getFieldList().get(index).getType()))),
                null)
            .stream()
            .map(Expressions::box)
            .toList();
    body.add(
        Expressions.return_(
            null,
            values.size() == 1 ? values.get(0) : Expressions.newArrayInit(Object.class, values)));
    // Inside a class, Calcite moves constants into static fields.
    BlockBuilder outer = new BlockBuilder();
    var apply =
        Expressions.methodDecl(
            Modifier.PUBLIC, Object.class, "apply", List.of(row), body.toBlock());
    outer.add(
        Expressions.return_(null, Expressions.new_(Function1.class, List.of(), List.of(apply))));
    return "public Object get() " + Expressions.toString(outer.toBlock());
  }

  /** Code that gives a field's value in the form that Calcite holds its type in. */
  private static Expression input(Expression row, int index, Field field) {
    Expression held = held(row, index);
    if (field.type() == Field.Type.DECIMAL) {
      return Expressions.call(
          FieldToCalciteValues.class, "decimal", held, Expressions.constant(field.scale()));
    }
    if (field.type() == Field.Type.BOOLEAN) {
      return unboxed(Expressions.call(FieldToCalciteValues.class, "truth", held), field);
    }
    Type type = field.isText() ? String.class : Long.class;
    return unboxed(Expressions.convert_(held, type), field);
  }

  private static Expression held(Expression row, int index) {
    return Expressions.arrayIndex(
        Expressions.convert_(row, Object[].class), Expressions.constant(index));
  }

  private static Expression unboxed(Expression value, Field field) {
    return field.optional() ? value : Expressions.unbox(value);
  }

  @SuppressWarnings("unchecked") // The source returns a Function1.
  private static Function1<Object, Object> load(String source)
      throws CompileException, ReflectiveOperationException {
    ClassBodyEvaluator compiler = new ClassBodyEvaluator();
    compiler.setParentClassLoader(CompiledExpression.class.getClassLoader());
    compiler.setImplementedInterfaces(new Class<?>[] {Supplier.class});
    compiler.cook(source);
    Supplier<?> factory = (Supplier<?>) compiler.getClazz().getConstructor().newInstance();
    return (Function1<Object, Object>) factory.get();
  }

  @Override
  public List<Integer> inputs() {
    return inputs;
  }

  @Override
  public Optional<String> meaning(IntFunction<String> ofField) {
    return Optional.of(meaning.shape() + meaning.fields().stream().map(ofField::apply).toList());
  }

  @Override
  public boolean mayFail() {
    return mayFail;
  }

  @Override
  public Object evaluate(Object[] fields) {
    Object value = code.apply(fields);
    if (value == null) {
      return null;
    }
    if (value instanceof String text) {
      return wholeCharacters(text);
    }
    if (value instanceof BigDecimal decimal) {
      return decimal
          .setScale(scale, RoundingMode.HALF_UP)
          .scaleByPowerOfTen(scale)
          .longValueExact();
    }
    if (value instanceof Boolean truth) {
      return truth ? 1L : 0L;
    }
    return value instanceof Long ? value : (Object) ((Number) value).longValue();
  }

  /** A substring may hold half of a surrogate pair, which UTF-8 writes as a question mark. */
  private static String wholeCharacters(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return new String(text.getBytes(UTF_8), UTF_8);
      }
    }
    return text;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CompiledExpression that && digest.equals(that.digest);
  }

  @Override
  public int hashCode() {
    return digest.hashCode();
  }

  @Override
  public String toString() {
    return digest;
  }

  @Override
  public boolean needsOnlyItsInputs() {
    return true;
  }
}
