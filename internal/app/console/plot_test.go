package console_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
)

// B254.
func TestAPlotChartsOrNamesEveryColumnWithNumbers(t *testing.T) {
	_, admin, s := start(t, clustertest.Options{Servers: 1})
	var b tern.Batch
	for minute := range 360 {
		put := func(qualifier, value string) {
			b.Add(fmt.Appendf(nil, "7#%03d", minute), tern.Put("f", []byte(qualifier), tern.At(time.Unix(1e9+60*int64(minute), 0)), []byte(value)))
		}
		for i := range 25 {
			put(fmt.Sprint("a", i), "ok")
		}
		put("speed", "61")
		put("state", map[bool]string{false: "parked", true: "3"}[minute == 200])
		if minute == 180 {
			put("fuel", "80")
		}
	}
	check(admin.Table("t").Write(t.Context(), &b))
	plotted := ask[struct {
		Lines   []struct{ Column string }
		Unshown []string
	}](s, "plot?table=t&prefix=7")
	testkit.Equal(t, "the columns", fmt.Sprint(plotted), "{[{f:fuel} {f:speed}] [f:state]}")
}

// B249.
func TestTheConsoleRefusesAMisspeltFamilyOrParameter(t *testing.T) {
	_, _, s := start(t, clustertest.Options{Servers: 1})
	for _, question := range []string{"plot?table=t&prefix=7&column=g:q", "plot?table=t&prefx=7", "rows?table=t&prefx=7"} {
		code, _ := s.get("/api/" + question)
		testkit.Equal(t, question, code, http.StatusBadRequest)
	}
}
