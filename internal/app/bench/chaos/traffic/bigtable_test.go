package traffic

import (
	"testing"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

func TestAGatewaysRefusalIsToldFromAnUnknownOutcome(t *testing.T) {
	for _, call := range []string{"MutateRow", "CheckAndMutateRow"} {
		for kind, want := range map[errs.Kind]history.Outcome{
			errs.Busy: history.Refused, errs.NotServing: history.Refused, errs.Unreachable: history.Refused,
			errs.Unknown: history.Unknown, errs.Fenced: history.Unknown,
		} {
			testkit.Equal(t, call, gateway{}.outcome(translate.StatusOfCall(call, errs.New(kind, "failed")).Err()), want)
		}
	}
}
