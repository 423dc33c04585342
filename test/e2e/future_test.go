package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

func TestTheStatusNamesTheRowsThatHoldATableBackFromTheBucket(t *testing.T) {
	h := newHistory(t, local.Options{Servers: 1}, " --tier-after 2d")
	var ahead [][]byte
	for day := 10; day > 6; day-- {
		from := h.today.Add(-time.Duration(day) * oneDay)
		h.put(from, oneDay, 100)
		at := from.Add(365 * oneDay)
		ahead = append(ahead, historyKey(3, at))
		h.must(h.client.Table(h.name).Apply(h.ctx, historyKey(3, at), api.Put("f", nil, api.At(at), nil)))
		h.flush()
	}
	awaitHeld := func(what string, check func(*api.Status) bool) {
		h.insist(what, func() error {
			s, err := h.client.Status(h.ctx)
			if err == nil && !check(s) {
				err = fmt.Errorf("it has %+v", s.HeldBack)
			}
			return err
		})
	}
	awaitHeld("the status names the rows", func(s *api.Status) bool {
		needs := strings.Join(s.Needs, "\n")
		return len(s.HeldBack) == 1 && s.HeldBack[0].Bytes > 3*leastDayBytes && strings.Contains(needs, fmt.Sprintf("'%s' and '%s'", ahead[0], ahead[3]))
	})
	h.tern("table alter readings --max-future 1h").succeeds()
	contains(t, "the description", h.tern("table describe readings").succeeds(), "stamped more than 1h")
	h.tern(fmt.Sprintf("put readings k f:=v --timestamp %ds", time.Now().Add(oneDay).Unix())).fails("max-future")
	h.tern("table alter readings --max-future 1ms").fails("2s or more")
	h.tern(fmt.Sprintf("table drop-rows readings --start %s --end truck-4", ahead[0])).succeeds()
	h.tern("compact readings").succeeds()
	awaitHeld("nothing is held back", func(s *api.Status) bool { return len(s.HeldBack) == 0 })
}
