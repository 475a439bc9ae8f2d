/**
 * Translates a query's SQL into a job's conditions and measures. Start with {@link
 * dev.weir.query.sql.SqlQuery}.
 */
package dev.weir.query.sql;
