/**
 * The parts of the JSON decoder, which allocate nothing: a strict {@link
 * dev.weir.query.json.ValidatingJsonScanner} for a full decode, and a {@link
 * dev.weir.query.json.MemberNameSearch} for the peek.
 */
package dev.weir.query.json;
