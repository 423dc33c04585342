package bench_test

import "testing"

func TestQueriesTimesEveryKindOfQuestion(t *testing.T) {
	inParallel(t)
	const line = "bench queries --json --devices 20 --tablets 4 --rate 2000 --month-devices 2 --seconds 0.3"
	result := lastLine(t, output(t, tern(t, line, "--dir", t.TempDir())))
	wantPositive(t, result, "latest_p50_ms series_p50_ms series_http_p50_ms series_cold_p50_ms count_rows")
	if _, timed := result["count_s"].(float64); !timed { // It may round to zero.
		t.Errorf("count_s is %v", result["count_s"])
	}
}
