package httpapi

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

type fixedClock struct {
	Clock
	now time.Time
	err error
}

func (c fixedClock) Now() (time.Time, error) { return c.now, c.err }

func TestNowIsTheClustersTimeAndNotTheMachines(t *testing.T) {
	a := api{clock: fixedClock{now: time.Unix(7200, 0)}}
	from, until := a.parseParams("from=now-1h&to=now").times()
	testkit.Equal(t, "the range", [2]int64{from, until}, [2]int64{3600e6, 7200e6})

	a.clock = fixedClock{err: errs.New(errs.Busy, "no time yet")}
	for query, waits := range map[string]bool{"from=now-1h": true, "from=1800000000s": false} {
		p := a.parseParams(query)
		p.times()
		testkit.Equal(t, query+" is put off", errs.Is(p.done(), errs.Busy), waits)
	}
}

func TestAPieceOfCSVEndsWithAWholeValue(t *testing.T) {
	const line = "k,f,q,1,120\n"
	sent := httptest.NewRecorder()
	a := answer{call: newCall(t.Context()), to: sent, contentType: csvType, streams: true, text: []byte(strings.Repeat(line, pieceBytes))}
	testkit.Check(t, a.sendIfFull())
	testkit.Equal(t, "the last line", sent.Body.String()[sent.Body.Len()-len(line):], line)
}
