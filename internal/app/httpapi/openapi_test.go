package httpapi

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"sigs.k8s.io/yaml"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/intake"
	"github.com/terntables/tern/internal/model/reduce"
	"github.com/terntables/tern/internal/observe/metrics"
)

type routes map[string]http.Handler

func (r routes) Handle(pattern string, handler http.Handler) { r[pattern] = handler }

type operation struct {
	Parameters []struct {
		Ref string `json:"$ref"`
	}
}

func TestTheOpenAPIFileHasEveryRouteAndParameter(t *testing.T) {
	var file struct {
		Paths map[string]struct {
			operation
			Get, Post *operation
		}
		Components struct {
			Parameters map[string]struct {
				Name, In string
				Schema   struct{ Enum []string }
			}
		}
	}
	if err := yaml.Unmarshal(openAPI, &file); err != nil {
		t.Fatal(err)
	}
	served := routes{}
	Mount(t.Context(), served, func(*http.Request) (*client.Client, error) { return client.New(nil, nil), nil }, fixedClock{}, intake.New(nil), metrics.NewCalls(prometheus.NewRegistry(), "test"))
	for at, item := range file.Paths {
		for method, op := range map[string]*operation{http.MethodGet: item.Get, http.MethodPost: item.Post} {
			handler := served[method+" "+at]
			if delete(served, method+" "+at); (op == nil) != (handler == nil) {
				t.Fatalf("%s %s: in the file %t, served %t", method, at, op != nil, handler != nil)
			}
			if op == nil || !strings.Contains(at, "{table}") {
				continue
			}
			var names []string
			for _, p := range slices.Concat(item.Parameters, op.Parameters) {
				if p := file.Components.Parameters[path.Base(p.Ref)]; p.In == "query" {
					names = append(names, p.Name)
				}
			}
			if method == http.MethodPost && path.Base(at) == "latest" {
				names = append(names, "prefix") // In its body.
			}
			// The refusal of an unknown parameter lists the known ones.
			request, answer := httptest.NewRequestWithContext(t.Context(), method, "/?unknown", nil), httptest.NewRecorder()
			request.Header.Set("Content-Type", formType)
			handler.ServeHTTP(answer, request)
			if slices.Sort(names); !strings.Contains(answer.Body.String(), "there are "+strings.Join(names, ", ")+`"`) {
				t.Errorf("%s %s has %v in the file, and answers %s", method, at, names, answer.Body)
			}
		}
	}
	if len(served) > 0 {
		t.Errorf("the file lacks %v", slices.Collect(maps.Keys(served)))
	}
	for _, encoding := range file.Components.Parameters["encoding"].Schema.Enum {
		if _, err := reduce.NumberAt(encoding, 0); err != nil {
			t.Error(err)
		}
	}
}
