package httpapi

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/access"
)

// B271.
func TestTokensWithLimitsLeavePlacesToOthers(t *testing.T) {
	p := newPlaces("reads", 16, 0)
	var calls []*call
	takeAll := func(name string, rowsPerSecond int64) (got int) {
		who := access.Caller{Token: &access.Token{Name: name, Grants: access.Grants{RowsPerSecond: rowsPerSecond}}}
		for range 2 * maxCallsOfToken {
			if calls = append(calls, newCall(t.Context())); p.take(calls[len(calls)-1], who) == nil {
				got++
			}
		}
		return got
	}
	for range 2 {
		got := [...]int{takeAll("a", 1), takeAll("b", 1), takeAll("c", 1), takeAll("d", 1), takeAll("free", 0)}
		testkit.Equal(t, "the places of each token", got, [...]int{4, 4, 4, 0, 4})
		for _, c := range calls {
			c.end()
		}
		testkit.Equal(t, "the tokens that are remembered", len(p.byToken), 0)
	}
}
