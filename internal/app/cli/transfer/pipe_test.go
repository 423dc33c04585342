package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestALastLineWithoutItsEndIsNotTakenFromAPipe(t *testing.T) {
	r := newRig(t)
	for i, c := range []struct {
		format    Format
		cut, rest string
	}{
		{CSV, "key,f:a\n1,x\n2,123", "456\n"},
		{CSV, "key,f:a\n1,x\n2,\"two\n", "lines\"\n"},
		{JSONLines, `{"key":"1","cells":[{"family":"f","qualifier":"a","value":"x"}]}` + "\n" + `{"key":"2","cells":[{"family":"f","value":"x"}]}`, "\n"},
	} {
		im := &Import{Job: r.job(fmt.Sprint("t", i), c.format), Timestamp: 7, Pipe: true}
		_, err := r.importText(im, c.cut)
		if got := strings.Join(r.cells(im.Table), "|"); !errors.Is(err, errNoLineEnd) || got != "1 f:a@7=x" {
			t.Errorf("case %d: got %q, %v", i, got, err)
		}
		im.Resume = true
		_, err = r.importText(im, c.cut+c.rest)
		testkit.Check(t, err)
		if _, gone := os.Stat(im.ProgressFile); len(r.cells(im.Table)) != 2 || gone == nil {
			t.Errorf("case %d: the resumed run gave %q", i, r.cells(im.Table))
		}
	}
}

func TestTheEndOfAPipeIsNotBelievedIfASignalFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		from := newCutter(ctx, t.Context(), readerFunc(func() error {
			time.AfterFunc(50*time.Millisecond, interrupt)
			return io.EOF
		}), CSV)
		from.pipe = true
		if _, _, err := from.cut(chunkBytes); !errors.Is(err, errInterrupted) {
			t.Errorf("got %v", err)
		}
		time.Sleep(time.Second)
	})
}

func TestAHeaderWithQuotedCommasIsRefused(t *testing.T) {
	for _, text := range []string{`"key,family,qualifier,timestamp,value"` + "\na\n", `key,"family,qualifier",timestamp,value` + "\na,f,1,v\n"} {
		if good, bad := parseAll(CSV, []byte(text)); bad != 1 || len(good) != 0 {
			t.Errorf("%q was taken", text)
		}
	}
}
