package bench_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/app/bench/schemas"
)

func decodeLastLine(t *testing.T, out string, v any) {
	t.Helper()
	out = strings.TrimSpace(out)
	if err := json.Unmarshal([]byte(out[strings.LastIndexByte(out, '\n')+1:]), v); err != nil {
		t.Fatalf("%v in:\n%s", err, out)
	}
}

func TestEachSchemaIsWrittenAndReadBack(t *testing.T) {
	t.Parallel()
	for i, name := range schemas.Names {
		t.Run(name, func(t *testing.T) {
			inParallel(t)
			var got struct{ Calls []struct{ Count int } }
			api := []string{"native", "bigtable"}[i%2]
			decodeLastLine(t, output(t, tern(t, "bench fleet --devices 8 --tablets 2 --rate 400 --scans 5 --seconds 1 --json", "--schema", name, "--api", api, "--dir", t.TempDir())), &got)
			if len(got.Calls) < 2 || got.Calls[0].Count == 0 || got.Calls[1].Count == 0 {
				t.Errorf("the calls were %+v", got.Calls)
			}
		})
	}
}

func TestEveryFeatureIsReadThroughBothAPIs(t *testing.T) {
	inParallel(t)
	var got struct{ Reads []struct{ Name string } }
	decodeLastLine(t, output(t, tern(t, "bench features --devices 2 --cells 5000 --seconds 0 --json", "--dir", t.TempDir())), &got)
	if want := 2 * 2 * (7 + 10 + 3); len(got.Reads) != want {
		t.Errorf("%d reads were made, not %d", len(got.Reads), want)
	}
}

func TestEveryPatternIsAnsweredRightly(t *testing.T) {
	inParallel(t)
	var got struct{ Steps []struct{ Name string } }
	decodeLastLine(t, output(t, tern(t, "bench patterns --scale 0.001 --json", "--dir", t.TempDir())), &got)
	if want := 5 + 2 + 8 + 3*6 + 3*5 + 7; len(got.Steps) != want {
		t.Errorf("%d steps were taken, not %d", len(got.Steps), want)
	}
}
