package cli

import (
	"bufio"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/cli/transfer"
	"github.com/terntables/tern/internal/base/testkit"
)

// B400.
func TestBugAnImportThatCouldNotLookForRepeatsSaysSoAndCountsNoneOfThem(t *testing.T) {
	im := &transfer.Import{Repeats: transfer.Repeats{Unchecked: 40, WhyUnchecked: syscall.ENOSPC}}
	im.Cells.Store(100)
	var text strings.Builder
	out := &output{w: bufio.NewWriter(&text), json: true}
	err := reportImport(im, "in", out)
	testkit.Check(t, out.flush())
	testkit.Equal(t, "the counts", text.String(), `{"bad_lines":0,"cells":60,"unchecked":40}`+"\n")
	testkit.Equal(t, "that it fails with the cause", errors.Is(err, syscall.ENOSPC), true)
}

// B1120.
func TestBugAResultThatJSONCannotHoldFailsItsCommand(t *testing.T) {
	out := &output{w: bufio.NewWriter(new(strings.Builder)), json: true}
	out.either(time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC), nil)
	testkit.Equal(t, "that it fails", out.flush() != nil, true)
}
