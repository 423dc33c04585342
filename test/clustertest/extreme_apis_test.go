package clustertest_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/terntables/tern/internal/app/httpapi"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/observe/metrics"
)

// stretchMessage is stretchFields for a protocol buffer.
func stretchMessage(random *rand.Rand, m protoreflect.Message, depth int) {
	for i := 0; i < m.Descriptor().Fields().Len() && depth > 0; i++ {
		f, changes := m.Descriptor().Fields().Get(i), random.IntN(8) == 0
		switch {
		case !changes && (f.Message() == nil || !m.Has(f)):
		case f.IsMap() && f.MapValue().Message() != nil:
			stretchMessage(random, m.Mutable(f).Map().Mutable(protoreflect.ValueOfString("f").MapKey()).Message(), depth-1)
		case f.IsMap():
		case f.IsList() && f.Message() != nil:
			list := m.Mutable(f).List()
			if changes {
				list.AppendMutable()
			}
			for j := range list.Len() {
				stretchMessage(random, list.Get(j).Message(), depth-1)
			}
		case f.IsList():
			m.Mutable(f).List().Append(extremeScalar(random, f))
		case f.Message() != nil:
			stretchMessage(random, m.Mutable(f).Message(), depth-1)
		default:
			m.Set(f, extremeScalar(random, f))
		}
	}
}

func extremeScalar(random *rand.Rand, f protoreflect.FieldDescriptor) protoreflect.Value {
	n, text := oneOf(random, extremeNumbers), oneOf(random, extremeTexts)
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(n), protoreflect.Int32Kind: int32(n), protoreflect.Int64Kind: n,
		protoreflect.FloatKind: float32(n), protoreflect.DoubleKind: oneOf(random, []float64{float64(n), 0.5, math.NaN()}),
		protoreflect.StringKind: strings.ToValidUTF8(text, "?"), protoreflect.BytesKind: []byte(text),
	}[f.Kind()])
}

func TestNoExtremeBigtableCallEndsANode(t *testing.T) {
	t.Parallel()
	random := testkit.Rand(t)
	paths, samples := gatewaySamples(t)
	for i, path := range paths {
		t.Run(path[strings.LastIndex(path, "/")+1:], func(t *testing.T) {
			r := startWithTarget(t)
			conn := r.gateway()
			send := func(request proto.Message) error {
				ctx, cancel := context.WithTimeout(r.ctx, time.Second)
				defer cancel()
				return conn.Invoke(ctx, path, request, new(emptypb.Empty))
			}
			if status.Code(send(new(emptypb.Empty))) == codes.Unimplemented {
				return
			}
			requests := make([]proto.Message, 400)
			for j := range requests {
				requests[j] = proto.Clone(samples[i])
				stretchMessage(random, requests[j].ProtoReflect(), 7)
			}
			parallel.Map(32, requests, send)
			r.mustStillServe()
		})
	}
}

type trueClock struct{}

func (trueClock) Now() (time.Time, error)        { return time.Now(), nil }
func (trueClock) Cutoff(age time.Duration) int64 { return time.Now().Add(-age).UnixMicro() }

// The paths and parameters come from the OpenAPI file.
func TestNoExtremeHTTPRequestEndsANode(t *testing.T) {
	t.Parallel()
	r, random, mux := startWithTarget(t), testkit.Rand(t), http.NewServeMux()
	native := client.New(r.pool, r.Seeds())
	httpapi.Mount(r.ctx, mux, func(*http.Request) (*client.Client, error) { return native, nil }, trueClock{}, intake.New(nil), metrics.NewCalls(prometheus.NewRegistry(), "http"))
	send := func(method, target, body string) *httptest.ResponseRecorder {
		if method == http.MethodGet {
			body = ""
		}
		request, answer := httptest.NewRequestWithContext(r.ctx, method, "http://localhost"+target, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", oneOf(random, []string{"application/x-ndjson", "application/x-www-form-urlencoded"}))
		mux.ServeHTTP(answer, request)
		return answer
	}
	spec, err := io.ReadAll(send(http.MethodGet, "/v1/openapi.yaml", "").Body)
	r.must(err)
	paths := regexp.MustCompile(`/v1/tables/\{table}/(\w+):`).FindAllStringSubmatch(string(spec), -1)
	names := regexp.MustCompile(`name: ([\w-]+), in: query`).FindAllStringSubmatch(string(spec), -1)
	texts := append([]string{"true", "csv", "f:", "f:q", "(", `\x`, `\xff`, "1ns", "1us", "1h", "-1h", "2562047h", "1e999", "NaN", "0001-01-01T00:00:00Z", "9999-12-31"}, extremeTexts...)
	values := []string{"null", "true", "[]", "{}", "[null]", "1e999", "-0.0"}
	for _, n := range extremeNumbers {
		texts, values = append(texts, fmt.Sprint(n)), append(values, fmt.Sprint(n))
	}
	for _, text := range texts {
		values = append(values, fmt.Sprintf("%q", text))
	}
	or := func(sound string) string { return oneOf(random, []string{sound, sound, sound, oneOf(random, values)}) }
	succeeded := map[string]bool{}
	for range 8000 {
		query, path, method := url.Values{}, oneOf(random, paths)[1], oneOf(random, []string{http.MethodGet, http.MethodGet, http.MethodPost})
		if needed := (map[string]url.Values{"latest": {"prefix": {"0"}}, "series": {"column": {"f:"}, "bucket": {"1h"}}})[path]; needed != nil {
			query = needed
		}
		for range random.IntN(3) {
			query.Set(oneOf(random, names)[1], oneOf(random, texts))
		}
		cell := fmt.Sprintf(`{"family":%s,"qualifier":%s,"timestamp":%s,"value":%s}`, or(`"f"`), or(`""`), or("1000"), or("1"))
		answer := send(method, "/v1/tables/target/"+path+"?"+query.Encode(), fmt.Sprintf(`{"key":%s,"cells":%s}`, or(`"0"`), or("["+or(cell)+"]")))
		if next := answer.Header().Get("Location"); answer.Code == http.StatusSeeOther {
			answer = send(http.MethodGet, "/v1"+next[strings.Index(next, "/writes/"):], "")
		}
		switch answer.Code {
		case http.StatusOK:
			succeeded[method+" "+path] = true
		case http.StatusInternalServerError:
			t.Errorf("%s %s?%s: %s", method, path, query.Encode(), answer.Body)
		}
	}
	for _, call := range []string{"GET rows", "POST rows", "GET count", "GET latest", "GET series"} {
		if !succeeded[call] {
			t.Errorf("no %s got past the checks", call)
		}
	}
	r.mustStillServe()
}
