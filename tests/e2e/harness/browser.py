"""Drives the page of `nsrebuild report` in a browser."""

import os
import shutil
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By


class ReportPage:
    def __init__(self, driver, download_directory):
        self.driver, self.download_directory = driver, download_directory

    def open_file(self, path):
        self.driver.get(Path(path).as_uri())
        assert self.driver.get_log("browser") == []

    def find_elements(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def read_texts(self, selector):
        """Includes the elements in closed sections."""
        script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)"
        return self.driver.execute_script(script, selector)

    def read_text(self, selector):
        return " ".join(self.read_texts(selector))

    def read_table(self, table_id):
        """Returns the count in each row by the row's first word or words."""
        names = self.read_texts(f"#{table_id} td button") or self.read_texts(f"#{table_id} td:first-child")
        return dict(zip(names, (text.replace(",", "") for text in self.read_texts(f"#{table_id} td.number"))))

    def search_text(self, text):
        """Types `text`, and returns the answer's sentences."""
        search = self.driver.find_element(By.ID, "search")
        search.clear()
        search.send_keys(text)
        assert self.driver.get_log("browser") == []
        return self.read_text("#answer p")

    def read_results(self):
        """Returns the text of the shown results by their last known path."""
        results = {}
        for path, text in zip(self.read_texts("#results .known-path"), self.read_texts("#results li")):
            results[path] = results.get(path, "") + text
        return results

    def click_button(self, label):
        self.driver.find_element(By.XPATH, f"//button[starts-with(., '{label}')]").click()


def start_browser(tmp_path):
    """The body of a fixture that gives a ReportPage."""
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in (
        "headless",
        "disable-gpu",
        "disable-quic",
        "no-first-run",
        "disable-background-networking",
        "disable-component-update",
        "disable-sync",
        f"user-data-dir={tmp_path / 'profile'}",
    ):
        options.add_argument(f"--{argument}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    download_directory = tmp_path / "downloads"
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        behavior = {"behavior": "allow", "downloadPath": str(download_directory)}
        driver.execute_cdp_cmd("Page.setDownloadBehavior", behavior)
        yield ReportPage(driver, download_directory)
