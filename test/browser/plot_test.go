package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// charts is a script for what the charts say of themselves, of those that have a line drawn in them.
const charts = `[...document.querySelectorAll('.plots canvas')].filter(canvas => {
	const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext('2d');
	copy.drawImage(canvas, 0, 0);
	return copy.getImageData(0, 0, canvas.width, canvas.height).data.some((v, i, all) => i % 4 === 0 && all[i + 3] > 100 && Math.abs(v - all[i + 2]) > 60);
}).map(canvas => canvas.ariaLabel).join('\n')`

func TestTheDemoOpensOnAPlotOfADayOrAYear(t *testing.T) {
	c := up(t, "--servers", "2")
	link := regexp.MustCompile(`http://\S+`).FindString(c.run("demo", "--devices", "6"))
	b := open(t)
	b.visit("http://" + c.node("master-1").HTTP)
	b.until(fmt.Sprintf(`location.href === %q`, link))
	b.until(charts + `.match(/^r:(cargo_c|fuel|outside_c|speed): 4,3\d\d readings/gm).length === 4`)
	b.sees("table", "truck-00001#", "r:state")
	b.until(`{ const age = Date.now() - Date.parse(document.querySelector('td code').textContent.split('#')[1]); age >= 0 && age < 600e3 }`)
	b.shoot("plot-day")

	b.click(`a[href*="span=year"]`)
	b.until(charts + `.match(/: 56,\d\d\d readings/g).length === 4`)
	last := b.eval(`document.querySelector('.reading').innerText`)
	b.click(".plots canvas")
	b.until(fmt.Sprintf(`document.querySelector('.reading').innerText !== %q`, last))
	b.shoot("plot-year")

	b.eval(`document.querySelector('input[name=prefix]').value = ''`)
	b.do(chromedp.SendKeys(chromedp.CSS("input[name=prefix]"), "truck-00005#\r"))
	b.sees("table", "truck-00005#")
	b.until(charts + `.match(/: 4,320 readings/g).length === 4`)
	b.hasNoComplaints()
}

func TestAPlotShowsTextAsTextAndTakesNoWordForZero(t *testing.T) {
	c := up(t, "--servers", "1")
	const markup = `<img src\x3dx onerror\x3dalert(1)>`
	c.run("table", "create", "t", "f")
	for i, value := range []string{"20", markup, "30.5"} { // The keys run backwards in time.
		c.run("put", "t", fmt.Sprint("<b>#", 9-i), "f:"+markup+"="+value, fmt.Sprintf(`f:raw=\xff\x01\x0%d`, i), "--timestamp", fmt.Sprintf("2020-03-01T0%d:00:00Z", i))
	}
	b := open(t)
	b.visit("http://" + c.node("master-1").HTTP + "/#plot")
	b.sees("main", "Type the beginning")
	b.do(chromedp.SendKeys(chromedp.CSS("input[name=prefix]"), "<b>#\r"))
	b.until(charts + ` === 'f:<img src=x onerror=alert(1)>: 2 readings from 20 to 30.5'`)
	b.sees(".plots", "<img src=x", "1 cell with no number")
	b.sees("tbody tr", "<b>#7")
	b.until(`!document.querySelector('main img, main b')`)
	b.visit("http://" + c.node("master-1").HTTP + "/#plot?prefix=%3Cb&column=f:raw&encoding=uint16be&offset=1")
	b.until(charts + ` === 'f:raw: 3 readings from 256 to 258'`)
	b.visit("http://" + c.node("master-1").HTTP + "/#plot?prefix=absent")
	b.sees("main", "No row has this prefix")
	b.hasNoComplaints()
}

func TestAPageOfAnotherOriginCannotUseTheHTTPAPI(t *testing.T) {
	c := up(t, "--servers", "1")
	c.run("table", "create", "t", "f")
	c.run("put", "t", "row", "f:q=secret")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>another site") }))
	defer other.Close()
	rows := "http://" + c.node("server-1").HTTP + "/v1/tables/t/rows"
	b := open(t)
	b.visit(other.URL)
	b.eval(fmt.Sprintf(`{
		const body = '{"key":"new","cells":[{"family":"f","value":1}]}', headers = {'Content-Type': 'application/json'};
		const tries = [{}, {mode: 'no-cors'}, {method: 'POST', body}, {method: 'POST', body, mode: 'no-cors'}, {method: 'POST', body, headers}];
		Promise.all(tries.map(options => fetch(%q, options).then(r => r.text()).catch(() => ''))).then(texts => window.got = texts.join(''));
		''
	}`, rows))
	b.until(`window.got === ''`)
	if count := strings.TrimSpace(c.run("count", "t")); count != "1" {
		t.Errorf("the table has %s rows", count)
	}
}

// B255.
func TestTheMeanOfOneReadingIsShownAsThatReading(t *testing.T) {
	c := up(t, "--servers", "1")
	c.run("table", "create", "t", "f")
	c.run("put", "t", "a", "f:km=123456")
	c.run("put", "t", "b", "f:bytes=12345678912")
	b := open(t)
	b.visit("http://" + c.node("master-1").HTTP + "/#plot?prefix=a")
	b.until(`document.querySelector('.reading span')?.innerText === '123456'`)
	if series := c.run("series", "t", "--column", "f:bytes", "--bucket", "1h"); strings.Count(series, "12345678912") != 3 {
		t.Errorf("tern series printed %s", series)
	}
}
