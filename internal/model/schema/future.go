package schema

import (
	"errors"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
)

// minFuture is as far as two right clocks may differ. A lower limit would refuse the present.
const minFuture = clock.MaxOffset

func (t Table) checkFuture() error {
	if t.MaxFuture != 0 && t.MaxFuture < minFuture {
		return errs.New(errs.Invalid, "table %q cannot limit timestamps to %v ahead: give %v or more, or zero for no limit", t.Name, t.MaxFuture, minFuture)
	}
	return nil
}

// TooFarAhead is the refusal of a cell whose timestamp is beyond a table's limit.
func TooFarAhead(limit time.Duration) error {
	err := errs.New(errs.Invalid, "the timestamp is more than %v in the future, which is the table's limit (--max-future): check the clock and the unit", limit)
	err.Future = true
	return err
}

// IsTooFarAhead reports whether an error is that of TooFarAhead, from any node.
func IsTooFarAhead(err error) bool {
	e, ok := errors.AsType[*errs.Error](err)
	return ok && e.Future
}
