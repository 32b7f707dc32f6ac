"""The step between a query's aggregations and the models, which do not estimate every aggregation themselves."""

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.predicates import has_expressions
from draftmark.sql.aggregation import Aggregation


def check_model_support(aggregation: Aggregation) -> None:
    if has_expressions(aggregation.predicate) or any(
        measure.expression or has_expressions(measure.filter) for measure in aggregation.measures
    ):
        message = "the models do not evaluate expressions row by row, such as a * b or a > b; use mode 'exact'"
        raise DraftmarkError(ErrorCode.NEEDS_EXACT, message)
