package tabletserver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/slowlog"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestASlowReadIsDescribedWithoutTheTextOfItsFilter(t *testing.T) {
	secret := filter.Tree{Op: filter.Chain, Parts: []filter.Tree{{Op: filter.TimeRange}, {Op: filter.ValueRegex, Text: []byte("secret")}}}
	request := &wire.ReadRequest{Table: 7, Ranges: keys.Set{keys.Prefix([]byte("truck\n"))}, Filter: &secret, For: "10.0.4.17"}
	about, _ := subjectOf(request)
	got := strings.TrimSpace(fmt.Sprintln(about.describe("readings", &slowlog.Call{Host: "10.0.0.1", Token: "reports"})...))
	const want = `table readings keys ["truck\x0a", "truck\x0b") filter chain(time-range, value-regex) token reports caller 10.0.4.17 gateway 10.0.0.1`
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestARelayedWriteIsChargedToItsWriterAndNotToItsRelay(t *testing.T) {
	var s server
	began := time.Unix(1, 0)
	s.callers.Take(1, began)
	write := &wire.SharedWrite{Table: 7, Entries: []int{5, 5, 1}, Shares: wire.Shares{{Entries: 2}, {Entries: 1}}}
	s.countCall(string(wire.RelayWrite), slowlog.Call{Host: "writer", Request: write}, nil)
	s.countCall("relay.deliver", slowlog.Call{Host: "relay", Request: write}, nil)
	got := s.callers.Take(top.Reported, began.Add(time.Second))
	if len(got) != 1 || got[0].Key.Host != "writer" || got[0].Work.Writes != 11 {
		t.Errorf("the callers are %v", got)
	}
}
