package clustertest_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/s3/s3test"
	"github.com/terntables/tern/test/clustertest"
)

// B163. The server has versioning but no rules, so the proxy answers for those.
func TestTheStatusAsksForARuleWhileABucketKeepsWhatIsDeleted(t *testing.T) {
	t.Parallel()
	bucket := s3test.StartVersionable(t)
	r := startAlone(t, clustertest.Options{Servers: 1, CollectEvery: 100 * time.Millisecond})
	r.must(files.AdoptBucket(r.ctx, r.Registry, bucket.URL+"/prod"))
	await := func(words string) {
		t.Helper()
		r.eventually(func() error {
			status, err := r.client.Status(r.ctx)
			if err != nil {
				return err
			}
			if needs := strings.Join(status.Needs, "\n"); !strings.Contains(needs, words) || words == "" && needs != "" {
				return fmt.Errorf("the status needs %q, and not %q", needs, words)
			}
			return nil
		})
	}
	answer := func(code int, body string) {
		bucket.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
			if request.URL.Query().Has("lifecycle") {
				http.Error(w, body, code)
			} else {
				pass(w)
			}
		})
	}
	const rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>"

	r.must(bucket.SetVersioning(r.ctx, "Enabled"))
	await("it has versioning")
	answer(http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>")
	await("read its lifecycle")
	answer(http.StatusOK, fmt.Sprintf(rule, "prod/"))
	await("")
	answer(http.StatusOK, fmt.Sprintf(rule, "staging/"))
	await("it has versioning")
	r.must(bucket.SetVersioning(r.ctx, "Suspended"))
	await("")
}
